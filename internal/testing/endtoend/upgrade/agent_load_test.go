package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	workersPerAgent = 2
	iterationPause  = 20 * time.Millisecond
	// counterName is a key that all workers increment. Its value names its version.
	counterName = "counter"
)

// errNoAnswer is any outcome of a request but status 200 or 404.
var errNoAnswer = errors.New("no answer")

// agentClient uses the keys under org1/default/load/ through an agent of one release.
type agentClient struct {
	http      http.Client
	tokenPath string
	// savedCount is guarded by agentLoad.mutex.
	savedCount int
}

func (f *releasedFixture) startAgent(binaryPath string) *agentClient {
	directory, err := os.MkdirTemp("", "agent") // The path of t.TempDir can be too long for a socket.
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, os.RemoveAll(directory)) })
	socketPath, agent := filepath.Join(directory, "socket"), &agentClient{tokenPath: filepath.Join(directory, "token")}
	agent.http.Transport = &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socketPath)
	}}
	f.startClient(binaryPath, "agent", "--listen", "unix:"+socketPath, "--token-file", agent.tokenPath)
	return agent
}

// sendRequest returns version 0 for an absent key. body is empty for a read.
func (a *agentClient) sendRequest(
	ctx context.Context, method, name, body string,
) (value string, version uint64, err error) {
	token, err := os.ReadFile(a.tokenPath)
	if err != nil {
		return "", 0, fmt.Errorf("%w: %w", errNoAnswer, err)
	}
	url := "http://localhost/v1/org1/data/default/load/" + name
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return "", 0, err
	}
	request.Header.Set("X-Vault-Token", strings.TrimSpace(string(token)))
	response, err := a.http.Do(request)
	if err != nil {
		return "", 0, fmt.Errorf("%w: %w", errNoAnswer, err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	switch isAbsent := response.StatusCode == http.StatusNotFound && method == http.MethodGet; {
	case isAbsent:
		return "", 0, nil
	case err != nil || response.StatusCode != http.StatusOK:
		return "", 0, fmt.Errorf("%w: status=%d body=%s", errNoAnswer, response.StatusCode, content)
	}
	var decoded struct {
		Data struct {
			Data     struct{ Value string }
			Metadata struct{ Version uint64 }
		}
	}
	err = json.Unmarshal(content, &decoded)
	return decoded.Data.Data.Value, decoded.Data.Metadata.Version, err
}

func (a *agentClient) putValue(ctx context.Context, name, value string, expectedVersion uint64) error {
	body := fmt.Sprintf(`{"data": {"value": %q}, "options": {"cas": %d}}`, value, expectedVersion)
	_, _, err := a.sendRequest(ctx, http.MethodPost, name, body)
	return err
}

// agentLoad writes and reads through agents of both releases. Requests may fail, but no answer may be wrong.
type agentLoad struct {
	*releasedFixture
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mutex sync.Mutex
	// knownVersion is the counter's highest version that a response has shown.
	knownVersion uint64
	// incrementedVersions has the counter's versions whose write was acknowledged.
	incrementedVersions map[uint64]bool
	savedNames          []string
	saveTimes           []time.Time
	wrongAnswer         error
}

func (f *releasedFixture) startAgentLoad(agents ...*agentClient) *agentLoad {
	ctx, cancel := context.WithCancel(f.t.Context())
	load := &agentLoad{releasedFixture: f, cancel: cancel, incrementedVersions: map[uint64]bool{}}
	for worker := range workersPerAgent * len(agents) {
		load.workers.Go(func() {
			for iteration := 0; ctx.Err() == nil; iteration++ {
				err := load.runIteration(ctx, agents[worker/workersPerAgent], fmt.Sprint(worker, "-", iteration))
				if err != nil && !errors.Is(err, errNoAnswer) {
					load.mutex.Lock()
					load.wrongAnswer = errors.Join(load.wrongAnswer, err)
					load.mutex.Unlock()
					return
				}
				time.Sleep(iterationPause)
			}
		})
	}
	f.t.Cleanup(load.workers.Wait)
	return load
}

// runIteration creates the key name, which shows a lost write later. It then increments the counter by
// compare-and-swap, which shows a stale read or a lost write at once.
func (l *agentLoad) runIteration(ctx context.Context, agent *agentClient, name string) error {
	if err := agent.putValue(ctx, name, name, 0); err != nil {
		return err
	}
	l.mutex.Lock()
	l.savedNames, l.saveTimes = append(l.savedNames, name), append(l.saveTimes, time.Now())
	agent.savedCount++
	minVersion := l.knownVersion
	l.mutex.Unlock()

	value, version, err := agent.sendRequest(ctx, http.MethodGet, counterName, "")
	if err != nil {
		return err
	}
	if hasOtherValue := version > 0 && value != fmt.Sprint(version); hasOtherValue || version < minVersion {
		return fmt.Errorf("read value=%q version=%d, expected at least version %d", value, version, minVersion)
	}
	err = agent.putValue(ctx, counterName, fmt.Sprint(version+1), version)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.knownVersion = max(l.knownVersion, version); err != nil {
		return err
	}
	if l.incrementedVersions[version+1] {
		return fmt.Errorf("two writes with cas=%d were acknowledged", version)
	}
	l.incrementedVersions[version+1], l.knownVersion = true, max(l.knownVersion, version+1)
	return nil
}

// waitForWrites waits until agent has saved writes that began after the call.
func (l *agentLoad) waitForWrites(agent *agentClient) {
	l.t.Helper()
	getSavedCount := func() int {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		require.NoError(l.t, l.wrongAnswer)
		return agent.savedCount
	}
	expectedCount := getSavedCount() + 2*workersPerAgent
	endtoend.WaitUntil(l.t, func() error {
		if savedCount := getSavedCount(); savedCount < expectedCount {
			return fmt.Errorf("saved_count=%d, expected %d", savedCount, expectedCount)
		}
		return nil
	})
}

// measureOutage runs change, waits for writes of agent, and returns the longest time without any saved write.
func (l *agentLoad) measureOutage(agent *agentClient, change func()) time.Duration {
	l.t.Helper()
	l.mutex.Lock()
	firstIndex := len(l.saveTimes) - 1
	l.mutex.Unlock()
	change()
	l.waitForWrites(agent)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var gaps []time.Duration
	for index := firstIndex + 1; index < len(l.saveTimes); index++ {
		gaps = append(gaps, l.saveTimes[index].Sub(l.saveTimes[index-1]))
	}
	return slices.Max(gaps).Round(time.Millisecond)
}

// requireSavedWrites stops the load, and reads every acknowledged write back.
func (l *agentLoad) requireSavedWrites() {
	l.t.Helper()
	l.cancel()
	l.workers.Wait()
	require.NoError(l.t, l.wrongAnswer)
	require.NotEmpty(l.t, l.incrementedVersions)
	l.t.Logf("saved_write_count=%d", len(l.savedNames)+len(l.incrementedVersions))
	for _, name := range l.savedNames {
		secret, err := l.session.Get(endtoend.NewContext(l.t), "org1/default/load/"+name)
		require.NoError(l.t, err)
		require.Equal(l.t, name, string(secret.Value))
	}
	counter, err := l.session.Get(endtoend.NewContext(l.t), "org1/default/load/"+counterName)
	require.NoError(l.t, err)
	require.GreaterOrEqual(l.t, counter.Version, l.knownVersion)
}
