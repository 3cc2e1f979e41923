package agent

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseParameters(fuzz *testing.F) {
	fuzz.Add("list=true&integer=2", []byte(`{"integer": "1", "boolean": true, "duration": "7d", "versions": [2, "3,4"]}`))
	fuzz.Fuzz(func(t *testing.T, query string, body []byte) {
		request := &http.Request{Method: http.MethodGet, URL: &url.URL{RawQuery: query}, Body: io.NopCloser(bytes.NewReader(body))}
		c := &call{writer: httptest.NewRecorder(), request: request, body: request.Body}
		takeFields := func() {
			c.parameters.takeInteger("integer")
			c.parameters.takeBoolean("boolean")
			c.parameters.takeVersions("versions")
			require.GreaterOrEqual(t, getOrZero(c.parameters.takeDuration("duration")).Nanoseconds(), int64(0))
		}
		if method, err := c.parseQuery(); err == nil {
			require.Contains(t, []string{http.MethodGet, methodList, methodScan}, method)
			takeFields()
		}
		if c.parseBody(maxAnonymousBodyBytes) == nil {
			require.LessOrEqual(t, len(body), maxAnonymousBodyBytes)
			takeFields()
		}
	})
}
