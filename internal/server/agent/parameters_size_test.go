package agent

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/wire"
)

func TestOnlyDataMayFillABody(t *testing.T) {
	parseText := func(body string) error {
		c := &call{writer: httptest.NewRecorder(), request: &http.Request{}, body: io.NopCloser(strings.NewReader(body))}
		return c.parseBody(maxAuthenticatedBodyBytes)
	}
	numbers := strings.Repeat("1,", maxParameterBytes) + "1"
	for name, body := range map[string]string{
		"array":           `{"versions":[` + numbers + `]}`,
		"string":          `{"data":{},"versions":"` + numbers + `"}`,
		"top-level names": `{` + strings.Repeat(`"a":1,`, maxParameterBytes) + `"b":1}`,
	} {
		require.ErrorContains(t, parseText(body), "exceed the limit of 262144 bytes", name)
	}
	require.NoError(t, parseText(`{"d\u0061ta":{"a":[`+numbers+`]},"options":{"cas":1}}`))
	require.ErrorContains(t, parseText(`{"data":{"a":[`+numbers), "failed to parse JSON")
	require.Less(t, wire.MaxMetadataEntryCount*(6*(wire.MaxMetadataNameBytes+wire.MaxMetadataValueBytes)+64), maxParameterBytes)
}
