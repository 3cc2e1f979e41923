package accessfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestScopeWithWildcardIsRefused(t *testing.T) {
	_, err := parseText(strings.Replace(validFile, "cards/", "cards/*", 1))
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}
