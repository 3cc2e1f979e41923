package target

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
)

const (
	maxHTTPConnectionCount = 256
	maxResponseBytes       = 4 << 20
	// loadConcurrency applies to each batch of the set-up, since KV version 2 has no transaction.
	loadConcurrency = 8
)

var errNotFound = errors.New("HTTP status 404")

// kvClient is the one HTTP/1.1 client for Vault's KV version 2 API, on Vault and on the agent.
type kvClient struct {
	httpClient *http.Client
	baseURL    atomic.Pointer[string]
	token      string
}

type kvValue struct {
	Value []byte `json:"value_base64"`
	// Text is how the agent returns a value that is valid UTF-8.
	Text *string `json:"value,omitempty"`
}

func newKVClient(baseURL string, tlsConfig *tls.Config) *kvClient {
	client := &kvClient{httpClient: &http.Client{Transport: &http.Transport{
		TLSClientConfig: tlsConfig, DisableCompression: true, MaxConnsPerHost: maxHTTPConnectionCount, MaxIdleConnsPerHost: maxHTTPConnectionCount,
	}}}
	client.baseURL.Store(&baseURL)
	return client
}

// sendRequest encodes input and decodes the response into output. Either may be nil.
func (c *kvClient) sendRequest(ctx context.Context, method, url string, input, output any) (err error) {
	var body []byte
	if input != nil {
		if body, err = json.Marshal(input); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("X-Vault-Token", c.token)
	response, err := c.httpClient.Do(request)
	if err != nil {
		return errors.Unwrap(err) // Without the URL, equal failures on different keys count as one message.
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusNotFound && !bytes.Contains(content, []byte(`"errors":["`)):
		return errNotFound
	case response.StatusCode >= http.StatusMultipleChoices:
		return fmt.Errorf("HTTP status %d: %.200s", response.StatusCode, bytes.TrimSpace(content))
	case output == nil:
		return nil
	}
	return json.Unmarshal(content, output)
}

func (c *kvClient) buildDataURL(key string) string {
	mount, path, _ := strings.Cut(key, "/")
	return *c.baseURL.Load() + "/v1/" + mount + "/data/" + path
}

func (c *kvClient) Get(ctx context.Context, _ int, key string) (generator.Answer, error) {
	var response struct {
		Data struct {
			Data     kvValue
			Metadata struct{ Version uint64 }
		}
	}
	if err := c.sendRequest(ctx, http.MethodGet, c.buildDataURL(key), nil, &response); errors.Is(err, errNotFound) {
		return generator.Answer{Outcome: history.NotFound}, nil
	} else if err != nil {
		return generator.Answer{}, err
	}
	value, version := response.Data.Data.Value, response.Data.Metadata.Version
	if text := response.Data.Data.Text; text != nil {
		value = []byte(*text)
	}
	return generator.Answer{Outcome: history.OK, Value: value, Versions: []uint64{version}, Position: history.Position{Sequence: version}, LastChange: version}, nil
}

// Write receives several puts only during the set-up, where each creates version 1 of its key.
func (c *kvClient) Write(ctx context.Context, _ int, writes []generator.Write) (generator.Answer, error) {
	versions := make([]uint64, len(writes))
	var group errgroup.Group
	group.SetLimit(loadConcurrency)
	for index, write := range writes {
		group.Go(func() error {
			var response struct{ Data struct{ Version uint64 } }
			err := c.sendRequest(ctx, http.MethodPut, c.buildDataURL(write.Key), map[string]kvValue{"data": {Value: write.Value}}, &response)
			versions[index] = response.Data.Version
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return generator.Answer{}, err
	}
	return generator.Answer{Outcome: history.OK, Versions: versions, Position: history.Position{Sequence: versions[0]}}, nil
}

// CheckHistory implements runner.HistoryChecker.
func (*kvClient) CheckHistory(operations []history.Operation) checker.Result {
	return checkEachKey(operations)
}
