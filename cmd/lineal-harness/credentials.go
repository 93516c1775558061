package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/wistera/lineal/internal/harness/cluster"
)

type credentialsCommand struct {
	Directory string   `arg:"" type:"path" help:"Directory for the files. Copy it to the same path on every machine."`
	Hosts     []string `required:"" placeholder:"HOST" help:"The names or IP addresses in the nodes' URLs."`
}

func (c *credentialsCommand) Run() error {
	if err := os.MkdirAll(c.Directory, 0o700); err != nil {
		return err
	}
	credentials, err := cluster.NewCredentials(c.Directory, c.Hosts...)
	if err != nil {
		return err
	}
	_, err = fmt.Println(strings.Join(credentials.ListFlags(), " "))
	return err
}
