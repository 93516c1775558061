package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/alecthomas/kong"

	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/node/membership"
)

const devTokenLifetime = 24 * time.Hour

// initializeDevCluster does nothing if the cluster exists. job may be nil. It uses the peer port,
// because the flags for the nodes may require tokens.
func initializeDevCluster(ctx context.Context, nodes []*devNode, request startup.InitRequest, job *restoreJob) error {
	var serve serveCommand
	if _, err := kong.Must(&serve, kong.OptionFunc(useDecimalIntegers)).Parse(nodes[0].startCommand[2:]); err != nil {
		return err
	}
	config, err := serve.buildConfig()
	if err != nil || len(config.InitialNodes) == 0 {
		return err
	}
	_, err = membership.RequestInit(ctx, config.PeerAddress, config.PeerTLS, request)
	switch isInitialized := startup.HasCode(err, startup.CodeInitialized); {
	case isInitialized && job == nil:
		return nil
	case isInitialized:
		return fmt.Errorf("--data-dir holds a cluster that was not created from this backup; choose another directory: %w", err)
	case err != nil || job == nil:
		return err
	}
	flags := &clientFlags{URL: []string{nodes[0].URL}, RetryTimeout: devStartTimeout}
	if len(config.Auth.Secret) > 0 {
		if flags.Token, err = auth.Mint(config.Auth, auth.Grant{Permissions: auth.AllPermissions(), ExpiresAt: time.Now().Add(devTokenLifetime)}); err != nil {
			return err
		}
	}
	if err := job.fillNewCluster(ctx, flags); !errors.Is(err, errAlreadyRestored) {
		return err
	}
	fmt.Println("The directory's cluster was restored from this backup earlier, and keeps its later events.")
	return nil
}
