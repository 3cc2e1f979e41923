package alerts_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	deployDirectory = "../../../../deploy"
	pollInterval    = 5 * time.Second
	// alertTimeout exceeds the longest `for` of a rule by several scrape and evaluation intervals.
	alertTimeout = 15 * time.Minute
)

// startPrometheus loads the shipped rules, with the default intervals of 1 minute. It returns once every
// target has been scraped.
func (f *fixture) startPrometheus() {
	rulesPath, err := filepath.Abs(deployDirectory + "/alerts.yml")
	require.NoError(f.t, err)
	settings := fmt.Appendf(nil, "rule_files: [%q]\nscrape_configs:\n", rulesPath)
	for job, address := range f.targets {
		settings = fmt.Appendf(settings, "- {job_name: %s, static_configs: [{targets: [%q]}]}\n", job, address)
	}
	directory := f.t.TempDir()
	configPath := filepath.Join(directory, "prometheus.yml")
	require.NoError(f.t, os.WriteFile(configPath, settings, 0o600))
	f.prometheusAddress = porttest.ReserveAddress(f.t)
	f.startProcess(*prometheusBinary, "--config.file", configPath, "--storage.tsdb.path", directory,
		"--web.listen-address", f.prometheusAddress)
	endtoend.WaitUntil(f.t, func() error {
		_, err := f.tryQuery("up")
		return err
	})
	for startTime := time.Now(); len(f.runQuery("up == 1")) < len(f.targets); time.Sleep(pollInterval) {
		require.Less(f.t, time.Since(startTime), 2*time.Minute, "targets that are down: %v", f.runQuery("up == 0"))
	}
}

type series struct {
	Labels map[string]string `json:"metric"`
	// Value holds the time and the text of the number.
	Value [2]any
}

func (f *fixture) tryQuery(expression string) ([]series, error) {
	response, err := http.PostForm("http://"+f.prometheusAddress+"/api/v1/query", url.Values{"query": {expression}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("query %q: %s", expression, response.Status)
	}
	var body struct{ Data struct{ Result []series } }
	err = json.NewDecoder(response.Body).Decode(&body)
	return body.Data.Result, err
}

func (f *fixture) runQuery(expression string) []series {
	result, err := f.tryQuery(expression)
	require.NoError(f.t, err)
	return result
}

// describeAlert returns the name without "Heptad", and the label that tells an operator what has failed.
func describeAlert(labels map[string]string) string {
	name := strings.TrimPrefix(labels["alertname"], "Heptad")
	if name == "ProcessDown" {
		return name + " " + labels["job"]
	}
	return strings.TrimSpace(name + " " + cmp.Or(labels["member"], labels["resource"], labels["engine"]))
}

// pollAlerts adds to firedAlerts, and fails the test on an alert that is not in allowedAlerts.
func (f *fixture) pollAlerts(startTime time.Time) {
	time.Sleep(pollInterval)
	for _, alert := range f.runQuery(`ALERTS{alertstate="firing"}`) {
		description := describeAlert(alert.Labels)
		if f.firedAlerts[description] {
			continue
		}
		f.firedAlerts[description] = true
		f.t.Logf("%s fired after %s", description, time.Since(startTime).Round(time.Second))
		if !slices.Contains(f.allowedAlerts, description) {
			f.t.Errorf("%s has fired, expected only %q", description, f.allowedAlerts)
		}
	}
}

func (f *fixture) waitForAlerts(expected ...string) {
	f.allowedAlerts = append(f.allowedAlerts, expected...)
	startTime := time.Now()
	for _, alert := range expected {
		for !f.firedAlerts[alert] && time.Since(startTime) < alertTimeout {
			f.pollAlerts(startTime)
		}
	}
	require.Subset(f.t, slices.Sorted(maps.Keys(f.firedAlerts)), expected)
}
