package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/wistera/lineal/internal/base/heaptuning"
	"github.com/wistera/lineal/internal/base/memorylimit"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/certificates"
	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/scheduler"
)

type serveCommand struct {
	DataDirectory string        `name:"data-dir" default:"lineal-data" type:"path" help:"Directory for this node's data. It is created if necessary."`
	Listen        string        `default:"127.0.0.1:7400" placeholder:"HOST:PORT" help:"Address for clients: HTTP and WebSocket (default: ${default})."`
	AdvertiseURL  string        `name:"advertise-url" placeholder:"URL" help:"URL under which clients reach this node (default: from --listen)."`
	MemoryBudget  *byteSize     `placeholder:"SIZE" help:"Memory for the whole process (default: 2GiB, or 3/4 of a smaller machine or cgroup)."`
	DrainPeriod   time.Duration `default:"20s" help:"Longest time over which devices are moved to other nodes on SIGTERM."`
	LogLevel      slog.Level    `default:"info" help:"Least level that is logged: debug, info, warn or error."`
	LogFormat     string        `default:"text" enum:"text,json" help:"Format of the log on standard error: text or json."`

	Cluster  clusterFlags  `embed:"" group:"Cluster"`
	Security securityFlags `embed:"" group:"Security"`
	Archive  archiveFlags  `embed:"" group:"Archive"`

	MaxConnections  int     `group:"Limits" placeholder:"COUNT" help:"Most connected devices and HTTP readers (default and maximum: from --memory-budget and the limit on open files)."`
	ClientEventRate float64 `group:"Limits" default:"10000" help:"Most events per second that this node accepts from one client."`
	StoreEventRate  float64 `group:"Limits" default:"200000" help:"Most events per second that this node accepts for one store."`

	// These switches reproduce the measurements in journal/; their types explain them.
	ContentionPolicy sequencer.Policy `group:"Experimental" default:"queue" enum:"queue,turns,retry,backoff" help:"Experimental: handling of a push that the server is ahead of."`
	GatewayTuning    gateway.Tuning   `group:"Experimental" embed:"" prefix:"gateway-"`
}

// hideExperimentalFlags exists because embedded flags do not inherit the hidden tag.
func hideExperimentalFlags(parser *kong.Kong) error {
	for _, command := range parser.Model.Children {
		for _, flag := range command.Flags {
			flag.Hidden = flag.Hidden || (flag.Group != nil && flag.Group.Key == "Experimental")
		}
	}
	return nil
}

type securityFlags struct {
	Auth                        jwtFlags `embed:""`
	JWKSURL                     string   `name:"jwks-url" placeholder:"URL" help:"URL of the public keys that verify tokens."`
	AllowedOrigins              []string `allowempty:"" placeholder:"ORIGIN" help:"Web origins, such as https://app.example.com, whose pages may use this node; * allows all."`
	AllowedHosts                []string `allowempty:"" placeholder:"NAME" help:"Host names, besides localhost, under which a node without authentication answers."`
	PublicMetrics               bool     `help:"Serve /metrics without a token."`
	TLSCert                     string   `name:"tls-cert" and:"tls" type:"existingfile" placeholder:"FILE" help:"PEM certificate chain for clients. It is reloaded when it changes."`
	TLSKey                      string   `name:"tls-key" and:"tls" type:"existingfile" placeholder:"FILE" help:"PEM key of --tls-cert."`
	PeerTLSCert                 string   `name:"peer-tls-cert" and:"peer-tls" type:"existingfile" placeholder:"FILE" help:"PEM certificate with the DNS name lineal-node, for both directions between nodes. It is reloaded when it changes."`
	PeerTLSKey                  string   `name:"peer-tls-key" and:"peer-tls" type:"existingfile" placeholder:"FILE" help:"PEM key of --peer-tls-cert."`
	PeerTLSCA                   string   `name:"peer-tls-ca" and:"peer-tls" type:"existingfile" placeholder:"FILE" help:"PEM certificates of the authorities that issue peer certificates."`
	AllowUnauthenticatedClients bool     `help:"Listen beyond loopback without tokens: anyone who reaches --listen can read, write and delete every store."`
	AllowUnauthenticatedPeers   bool     `help:"Listen beyond loopback without peer certificates: anyone who reaches --peer-listen controls the cluster."`
}

func (c *serveCommand) Run(ctx context.Context) error {
	if err := checkNodePlatform(); err != nil {
		return err
	}
	err := c.runNode(ctx)
	if !errors.Is(err, datadir.ErrRestartNeeded) || ctx.Err() != nil {
		return err
	}
	c.newLogger().Error("restarting to repair the data directory", "error", err)
	executable, execErr := os.Executable()
	if execErr == nil {
		execErr = syscall.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("%w, but the restart failed: %w", err, execErr)
}

func (c *serveCommand) runNode(ctx context.Context) error {
	config, err := c.buildConfig()
	if err != nil {
		return err
	}
	if err := c.openListeners(&config); err != nil {
		return err
	}
	restrictNewFiles()
	if err := datadir.RestrictPermissions(config.DataDirectory); err != nil {
		config.Logger.Warn("cannot restrict the data files to their owner", "error", err)
	}
	scheduler.SlowRuntimeMonitor()
	heaptuning.Start(ctx, config.MemoryBudget)
	running, err := node.Start(ctx, config)
	if ctx.Err() != nil && startup.HasCode(err, startup.CodeWaiting) {
		return nil
	} else if err != nil {
		return err
	}
	select {
	case <-running.Done():
		return running.Close()
	case <-running.Membership.Removed():
	case <-ctx.Done():
	}
	return running.Shutdown(context.WithoutCancel(ctx), c.DrainPeriod)
}

func (c *serveCommand) newLogger() *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}

func (c *serveCommand) chooseMemoryBudget() byteSize {
	capacity := memorylimit.ReadCapacity()
	budget := *cmp.Or(c.MemoryBudget, new(byteSize(node.ChooseMemoryBudget(capacity))))
	if capacity > 0 && int64(budget) > capacity {
		c.newLogger().Warn("--memory-budget exceeds the memory of the machine or cgroup", "budget", budget, "capacity", byteSize(capacity))
	}
	return budget
}

func (c *serveCommand) buildConfig() (config node.Config, err error) {
	security, budget := &c.Security, c.chooseMemoryBudget()
	switch {
	case budget < node.MinMemoryBudget:
		return config, fmt.Errorf("--memory-budget is %v, minimum %v", budget, byteSize(node.MinMemoryBudget))
	case c.MaxConnections < 0 || c.ClientEventRate <= 0 || c.StoreEventRate <= 0:
		return config, fmt.Errorf("--max-connections is %d, --client-event-rate %v and --store-event-rate %v, but each must be positive",
			c.MaxConnections, c.ClientEventRate, c.StoreEventRate)
	}
	if parsed, err := url.Parse(c.AdvertiseURL); c.AdvertiseURL != "" && (err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https")) {
		return config, fmt.Errorf("--advertise-url is %q, expected http://HOST:PORT or https://HOST:PORT", c.AdvertiseURL)
	}
	config = node.Config{
		DataDirectory: c.DataDirectory, URL: c.AdvertiseURL,
		Origins:          auth.OriginConfig{AllowedOrigins: security.AllowedOrigins, AllowedHosts: security.AllowedHosts},
		HasPublicMetrics: security.PublicMetrics, MemoryBudget: int64(budget), Logger: c.newLogger(), Sequencer: sequencer.DefaultConfig(),
		Gateway: gateway.Config{
			MaxConnectionCount: c.MaxConnections, ClientEventRate: c.ClientEventRate, StoreEventRate: c.StoreEventRate, Tuning: c.GatewayTuning,
		},
	}
	config.Sequencer.Policy = c.ContentionPolicy
	if err := c.Cluster.applyTo(&config); err != nil {
		return config, err
	}
	if config.Archive, err = c.Archive.buildConfig(); err != nil {
		return config, err
	}
	config.LocalHistorySize = int64(*cmp.Or(c.Archive.LocalHistorySize, new(byteSize)))
	if config.Auth, err = security.Auth.loadAuthConfig(); err != nil {
		return config, err
	}
	config.Auth.JWKSURL = strings.TrimSpace(security.JWKSURL)
	if security.TLSCert != "" {
		if config.TLS, err = certificates.NewServerConfig(security.TLSCert, security.TLSKey, config.Logger); err != nil {
			return config, fmt.Errorf("--tls-cert: %w", err)
		}
	}
	if security.PeerTLSCert != "" {
		if config.PeerTLS, err = certificates.NewPeerConfig(security.PeerTLSCert, security.PeerTLSKey, security.PeerTLSCA, config.Logger); err != nil {
			return config, fmt.Errorf("--peer-tls-cert: %w", err)
		}
	}
	return config, nil
}

func (c *serveCommand) openListeners(config *node.Config) (err error) {
	var clientRefusal, peerRefusal error
	if len(config.Auth.Secret) == 0 && config.Auth.JWKSURL == "" && !c.Security.AllowUnauthenticatedClients {
		clientRefusal = errors.New("set --jwt-secret-file or --jwks-url, or accept the risk with --allow-unauthenticated-clients")
	}
	if config.PeerTLS == nil && !c.Security.AllowUnauthenticatedPeers {
		peerRefusal = errors.New("set --peer-tls-cert, --peer-tls-key and --peer-tls-ca, or accept the risk with --allow-unauthenticated-peers")
	}
	if config.Listener, err = listen("--listen", c.Listen, clientRefusal); err != nil {
		return err
	}
	if address := cmp.Or(c.Cluster.PeerListen, config.PeerAddress); address != "" {
		if config.PeerListener, err = listen("--peer-listen", address, peerRefusal); err != nil {
			config.Listener.Close()
		}
	}
	return err
}

// listen binds address. If exposureRefusal is set, the address must be on loopback.
func listen(flagName, address string, exposureRefusal error) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	if exposureRefusal != nil && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("%s %s is reachable from other machines, but nothing authenticates them: %w", flagName, address, exposureRefusal)
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	return listener, nil
}
