package databases

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

var rotationCount = flag.Int("rotation-count", 200, "rotations in TestNoLoginFailsDuringFaults")

const (
	credentialsPerServer = 48
	// minFaultPeriod is the time within which sync must deliver a password, also across a view change.
	minFaultPeriod = 12 * time.Second
	// maxFaultDuration exceeds faultLockTimeout, so that paused rotators lose their locks.
	maxFaultDuration = 5 * time.Second
	faultLockTimeout = 2 * time.Second
	loginInterval    = 25 * time.Millisecond
)

func TestNoLoginFailsDuringFaults(t *testing.T) {
	names := listServerNames(t)
	f := startFixture(t)
	var rotations []config.Rotation
	var keys []string
	var targets [][]fault
	keysByServer := map[*server][]string{}
	for _, name := range names {
		s := startServer(t, name, false)
		proxy := startProxy(t, s.address)
		f.saveConnection(t, s, proxy.address)
		targets = append(targets, []fault{newFlagFault(&proxy.isPaused), newFlagFault(&proxy.isDown)})
		for index := range credentialsPerServer {
			rotation := s.createRotation(t, fmt.Sprint("app", index))
			rotation.Period.Duration = minFaultPeriod + time.Duration(index)*minFaultPeriod/3/credentialsPerServer
			rotations, keys, keysByServer[s] = append(rotations, rotation), append(keys, rotation.Key), append(keysByServer[s], rotation.Key)
		}
	}
	// The first publication has the default timeout, and the rotators a short one.
	f.requireRotation(t, f.writeConfig(t, "", rotations...), "--all")
	for index := range rotations {
		rotations[index].Timeout = &config.Duration{Duration: faultLockTimeout}
	}
	readers := []credentialReader{f.startSync(t, keys), f.startAgent(t)}
	configPath := f.writeConfig(t, "", rotations...)
	var rotators []*devcluster.Process
	for range 3 {
		process := startProcess(t, "heptad", "rotator", "--config", configPath)
		rotators, targets = append(rotators, process), append(targets, listProcessFaults(process))
	}
	for _, member := range f.SelectFromPrimary(0, 1) {
		targets = append(targets, listProcessFaults(f.Companies[member].Replica))
	}

	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	stopWorkers := func() { cancel(); workers.Wait() }
	defer stopWorkers()
	var loginCount, faultCount atomic.Int64
	for s, keys := range keysByServer {
		for _, readCredential := range readers {
			workers.Go(func() { loginCount.Add(s.runApplication(ctx, t, keys, readCredential)) })
		}
	}
	for _, faults := range targets {
		workers.Go(func() { faultCount.Add(injectFaults(ctx, t, faults)) })
	}
	for count := 0; count < *rotationCount && !t.Failed(); {
		count = f.waitForRotations(t, keys, count+1)
	}
	stopWorkers()

	for s, keys := range keysByServer {
		for _, key := range keys {
			require.NoError(t, s.logIn(t.Context(), f.readPublished(t, key)), key)
		}
	}
	var logs string
	for _, process := range rotators {
		logs += readFile(t, process.LogPath)
	}
	require.False(t, strings.Contains(logs, generatedPasswordSuffix) || strings.Contains(logs, "-secret"), "a rotator has logged a password")
	t.Logf("login_count=%d fault_count=%d resumed_rotation_count=%d", loginCount.Load(), faultCount.Load(), strings.Count(logs, `"was_interrupted":true`))
	require.GreaterOrEqual(t, loginCount.Load(), int64(*rotationCount))
}

// waitForRotations waits until keys have at least minCount versions besides their first, and returns that count.
func (f *fixture) waitForRotations(t *testing.T, keys []string, minCount int) (count int) {
	endtoend.WaitUntil(t, func() error {
		time.Sleep(200 * time.Millisecond)
		results, err := f.session.GetMany(endtoend.NewContext(t), keys...)
		count = 0
		for _, result := range results {
			count += int(result.Version) - 1
		}
		if count < minCount {
			return fmt.Errorf("%d rotations, expected %d: %v", count, minCount, err)
		}
		return nil
	})
	return count
}

// credentialReader is how an application obtains the value of a key.
type credentialReader func(ctx context.Context, key string) (credrotation.Value, error)

func (f *fixture) startSync(t *testing.T, keys []string) credentialReader {
	directory := t.TempDir()
	startProcess(t, "heptad", "sync", "org1/default", directory, "--config", f.Companies[0].ClientConfigPath)
	readCredential := func(_ context.Context, key string) (value credrotation.Value, err error) {
		content, err := os.ReadFile(filepath.Join(directory, strings.TrimPrefix(key, "org1/default/")))
		if err == nil {
			err = json.Unmarshal(content, &value)
		}
		return value, err
	}
	for _, key := range keys {
		endtoend.WaitUntil(t, func() error { _, err := readCredential(t.Context(), key); return err })
	}
	return readCredential
}

func (f *fixture) startAgent(t *testing.T) credentialReader {
	address, tokenPath := porttest.ReserveAddress(t), filepath.Join(t.TempDir(), "token")
	startProcess(t, "heptad", "agent", "--config", f.Companies[0].ClientConfigPath, "--listen", address, "--token-file", tokenPath,
		"--timeout", endtoend.OperationTimeout.String())
	endtoend.WaitUntil(t, func() error { _, err := os.Stat(tokenPath); return err })
	token := strings.TrimSpace(readFile(t, tokenPath))
	return func(ctx context.Context, key string) (credrotation.Value, error) {
		var response struct {
			Data struct{ Data credrotation.Value }
		}
		body, err := fetchPage(ctx, address+"/v1/org1/data/"+strings.TrimPrefix(key, "org1/"), token)
		if err == nil {
			err = json.Unmarshal(body, &response)
		}
		return response.Data.Data, err
	}
}

// runApplication logs in with each of keys in turn, without any retry, until ctx ends or a login fails.
func (s *server) runApplication(ctx context.Context, t *testing.T, keys []string, readCredential credentialReader) (loginCount int64) {
	for ; ctx.Err() == nil; loginCount++ {
		key := keys[int(loginCount)%len(keys)]
		value, err := readCredential(t.Context(), key)
		if !assert.NoError(t, err, key) || !assert.NoError(t, s.logIn(t.Context(), value), key) {
			break
		}
		time.Sleep(loginInterval)
	}
	return loginCount
}

type fault struct{ start, end func() error }

func listProcessFaults(process *devcluster.Process) []fault {
	return []fault{{process.Kill, process.Start}, {process.Pause, process.Resume}}
}

func newFlagFault(isActive *atomic.Bool) fault {
	return fault{func() error { isActive.Store(true); return nil }, func() error { isActive.Store(false); return nil }}
}

// injectFaults keeps one target faulty for about a third of the time until ctx ends.
func injectFaults(ctx context.Context, t *testing.T, faults []fault) (faultCount int64) {
	for ; ctx.Err() == nil; faultCount++ {
		selected := faults[rand.N(len(faults))]
		for index, change := range []func() error{selected.start, selected.end} {
			assert.NoError(t, change())
			select {
			case <-ctx.Done():
			case <-time.After(rand.N(time.Duration(index+1) * maxFaultDuration)):
			}
		}
	}
	return faultCount
}
