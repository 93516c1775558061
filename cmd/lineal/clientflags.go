package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/server/certificates"
)

// clientFlags is embedded by the subcommands that call a cluster.
type clientFlags struct {
	URL          []string      `default:"http://127.0.0.1:7400" help:"Base URLs of any nodes of the cluster."`
	Token        string        `xor:"token" allowempty:"" help:"JWT to send. Prefer the variable or --token-file: other users can see flags."`
	TokenFile    string        `xor:"token" type:"existingfile" help:"File with the JWT. It is read for every request, so that it can be renewed."`
	CAFile       string        `name:"ca-file" type:"existingfile" help:"PEM file with the certificate authorities to trust, instead of the system's."`
	RetryTimeout time.Duration `default:"${retry_timeout=30s}" help:"Fail after this long without progress. A negative value retries for ever."`

	adminClient *apiclient.Client
}

func (f *clientFlags) newClient() (*apiclient.Client, error) {
	return f.buildClient(apiclient.HedgeAfterSilence)
}

// newReadClient lets a follower try longer before it ends at a silent node behind a load balancer.
func (f *clientFlags) newReadClient(isFollower bool) (*apiclient.Client, error) {
	if isFollower {
		return f.buildClient(apiclient.HedgeExtended)
	}
	return f.newClient()
}

// newHedgingClient is for the commands whose retry timeout ends with their first silent attempt.
func (f *clientFlags) newHedgingClient() (*apiclient.Client, error) {
	return f.buildClient(apiclient.HedgeAlways)
}

// getAdminClient keeps the client of several URLs, which never hedges, so that a command waits for a silent one only once.
func (f *clientFlags) getAdminClient(hedgePolicy apiclient.HedgePolicy) (_ *apiclient.Client, err error) {
	if f.adminClient == nil || len(f.URL) == 1 {
		f.adminClient, err = f.buildClient(hedgePolicy)
	}
	return f.adminClient, err
}

func (f *clientFlags) buildClient(hedgePolicy apiclient.HedgePolicy) (*apiclient.Client, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	if f.CAFile != "" {
		authorities, err := certificates.LoadAuthorities(f.CAFile)
		if err != nil {
			return nil, fmt.Errorf("--ca-file: %w", err)
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: authorities}
	}
	return apiclient.New(apiclient.Config{
		URLs: f.URL, HTTPClient: &http.Client{Transport: transport}, GetToken: f.getToken, RetryTimeout: f.RetryTimeout, HedgePolicy: hedgePolicy,
	})
}

func (f *clientFlags) getToken(context.Context) (string, error) {
	if f.TokenFile == "" {
		return normalizeSecret(f.Token), nil
	}
	return readSecretFile(f.TokenFile)
}
