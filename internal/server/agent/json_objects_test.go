package agent

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestOversizedPatchStopsBeforeItIsDecoded(t *testing.T) {
	var members []byte
	for index := 0; len(members) < 6<<20; index++ {
		members = fmt.Appendf(members, `"%x":0,`, index)
	}
	longText := `"text":"` + strings.Repeat("x", client.MaxValueBytes) + `",`
	for _, content := range []string{string(members), longText} {
		patch := strings.Repeat(`{"a":`, 30) + "{" + content + `"last":0` + strings.Repeat("}", 31)
		_, err := applyMergePatch([]byte("{}"), []byte(patch))
		require.ErrorIs(t, err, errPatchedValueTooLarge)
	}
}

func TestPatchMayExceedTheSizeOfItsResult(t *testing.T) {
	var removals []byte
	for index := 0; len(removals) < 2*client.MaxValueBytes; index++ {
		removals = fmt.Appendf(removals, `"%x":null,`, index)
	}
	patch := `{"inner":{` + string(removals) + `"new":[1, null]},"text":{"gone":null}}`
	merged, err := applyMergePatch([]byte(`{"inner":{"1":1,"kept":1.10},"text":"x"}`), []byte(patch))
	require.NoError(t, err)
	require.Equal(t, `{"inner":{"kept":1.10,"new":[1,null]},"text":{}}`, string(merged))
}
