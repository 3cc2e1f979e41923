package cli

import (
	"io"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestFailedOutputOfWriteSaysThatItWasSaved(t *testing.T) {
	reader, writer := io.Pipe()
	require.NoError(t, reader.Close())
	call := &invocation{command: &cobra.Command{}}
	call.command.SetOut(writer)
	require.ErrorContains(t, call.printResult(approvalRecord{writeRecord: writeRecord{Sequence: 7}}, "text"), "saved at sequence 7")
	require.NotContains(t, call.printResult("the record of a read", "text").Error(), "saved")
}

func TestTransactionRefusesKeyThatDecodesLikeAnother(t *testing.T) {
	_, err := parseOperations([]byte(`[{"op":"delete","key":"org1/default/\ud800"}]`))
	require.ErrorContains(t, err, "key is not valid UTF-8")
}

func TestTTLAboveLimitIsRefused(t *testing.T) {
	command := &cobra.Command{}
	lifetime := command.Flags().Duration("ttl", 0, "")
	require.NoError(t, command.Flags().Set("ttl", "1000000h"))
	_, err := parseExpiry(command, *lifetime, "")
	require.ErrorContains(t, err, "limit 876000h")
}
