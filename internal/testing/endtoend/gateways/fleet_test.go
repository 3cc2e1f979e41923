package gateways

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/pprof"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
)

const (
	fleetCommand = "fleet"
	hostTimeout  = 2 * time.Minute
)

// fleetAction is what each host of a fleet process does in one step.
type fleetAction int

const (
	// actionLogIn and actionConnect read the key on a new client, after a login or with the operator's credential.
	actionLogIn fleetAction = iota
	actionConnect
	actionRead
	// actionWatch watches the key, and WatchCount-1 others that never change.
	actionWatch
	// actionWatchSecret adds a SecretWatcher of the key in place of its Watcher.
	actionWatchSecret
	// actionAwaitChange waits for a change of the watched key, and reads it.
	actionAwaitChange
)

// fleetStep runs an action on HostCount hosts, Concurrency at a time.
type fleetStep struct {
	Action                 fleetAction
	ClientConfigPath       string
	HostCount, Concurrency int
	Key, ExpectedValue     string
	Tokens                 []string
	WatchCount             int
	// ProfilePath, unless it is empty, receives a CPU profile of the step.
	ProfilePath string
}

type fleetResult struct {
	ErrorCounts map[string]int
	// EndTimes has one entry for each host that succeeded.
	EndTimes []time.Time
}

type fleetHost struct {
	client        *client.Client
	session       *client.Session
	watcher       *client.Watcher
	secretWatcher *client.SecretWatcher
}

// runFleet answers each fleetStep on standard input with a fleetResult.
func runFleet() error {
	var hosts []fleetHost
	for steps := json.NewDecoder(os.Stdin); ; {
		var step fleetStep
		if err := steps.Decode(&step); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if hosts == nil {
			hosts = make([]fleetHost, step.HostCount)
		}
		if err := step.runOnHosts(hosts); err != nil {
			return err
		}
	}
}

func (s *fleetStep) runOnHosts(hosts []fleetHost) error {
	settings, err := config.LoadClient(s.ClientConfigPath)
	if err != nil {
		return err
	}
	trust, err := client.LoadTrust(settings.TrustFile)
	if err != nil {
		return err
	}
	if s.ProfilePath != "" {
		profile, err := os.Create(s.ProfilePath)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	var actions errgroup.Group
	actions.SetLimit(s.Concurrency)
	var mutex sync.Mutex
	result := fleetResult{ErrorCounts: map[string]int{}}
	for index := range hosts {
		actions.Go(func() error {
			ctx, cancel := context.WithTimeout(context.Background(), hostTimeout)
			defer cancel()
			err := s.runAction(ctx, &hosts[index], index, settings, trust)
			for s.Action == actionAwaitChange && errors.Is(err, client.ErrNoQuorum) && ctx.Err() == nil {
				err = s.runAction(ctx, &hosts[index], index, settings, trust)
			}
			endTime := time.Now()
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				result.ErrorCounts[fmt.Sprintf("%.70s", err)]++
			} else {
				result.EndTimes = append(result.EndTimes, endTime)
			}
			return nil
		})
	}
	return errors.Join(actions.Wait(), json.NewEncoder(os.Stdout).Encode(&result))
}

func (s *fleetStep) runAction(ctx context.Context, host *fleetHost, index int, settings *config.Client, trust *client.Trust) (err error) {
	switch s.Action {
	case actionLogIn, actionConnect:
		if host.client, err = client.New(trust, client.Options{GatewayAddresses: settings.GatewayAddress}); err == nil {
			host.session, err = s.openSession(ctx, host.client, index, settings)
		}
	case actionWatch:
		host.watcher, err = host.session.Watch(ctx, s.Key, client.WatchOptions{})
		for count := 1; count < s.WatchCount && err == nil; count++ {
			_, err = host.session.Watch(ctx, fmt.Sprintf("%s-idle/%d/%d", s.Key, index, count), client.WatchOptions{})
		}
		return err
	case actionWatchSecret:
		host.watcher.Close()
		host.secretWatcher, err = host.session.WatchSecret(ctx, s.Key)
	case actionAwaitChange:
		if host.secretWatcher == nil {
			_, err = host.watcher.Next(ctx)
		}
	case actionRead:
	}
	if err != nil {
		return err
	}
	secret, err := host.readSecret(ctx, s.Key)
	if err == nil && string(secret.Value) != s.ExpectedValue {
		err = fmt.Errorf("value is %q, expected %q", secret.Value, s.ExpectedValue)
	}
	return err
}

func (h *fleetHost) readSecret(ctx context.Context, key string) (client.Secret, error) {
	if h.secretWatcher != nil {
		return h.secretWatcher.Next(ctx)
	}
	return h.session.Get(ctx, key)
}

func (s *fleetStep) openSession(ctx context.Context, host *client.Client, index int, settings *config.Client) (*client.Session, error) {
	if s.Action == actionLogIn {
		return host.LogIn(ctx, client.LoginConfig{
			IssuerAddress: settings.IssuerAddress.String(), GetJWT: func() (string, error) { return s.Tokens[index], nil },
		})
	}
	credential, err := client.LoadCredential(settings.CredentialFile)
	if err != nil {
		return nil, err
	}
	return host.NewSession(client.SessionConfig{Credential: credential, IssuerAddress: settings.IssuerAddress.String(), IsRenewalDisabled: true})
}
