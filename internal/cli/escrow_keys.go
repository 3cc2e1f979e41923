package cli

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
)

// escrowKeyPattern matches the name of a request's key file: its ID, and its expiry in seconds since 1970.
var escrowKeyPattern = regexp.MustCompile(`^[0-9a-f]{32}-([0-9]+)\.pem$`)

// escrowKeyDirectory stores the keys of release requests.
type escrowKeyDirectory struct{ flagPath string }

func addKeyDirectoryFlag(command *cobra.Command) *escrowKeyDirectory {
	keys := &escrowKeyDirectory{}
	command.Flags().StringVar(&keys.flagPath, "key-dir", "",
		"`DIRECTORY` of the requests' keys (default: escrow-keys beside the configuration file)")
	return keys
}

func (d *escrowKeyDirectory) getPath(call *invocation) string {
	return cmp.Or(d.flagPath, filepath.Join(filepath.Dir(call.configPath), "escrow-keys"))
}

func (d *escrowKeyDirectory) getKeyPath(call *invocation, request client.EscrowRequest) string {
	return filepath.Join(d.getPath(call), fmt.Sprintf("%s-%d.pem", request.ID, request.ExpiresAt.Unix()))
}

func (d *escrowKeyDirectory) saveKey(call *invocation, request client.EscrowRequest, key *client.EscrowKey) error {
	err := os.MkdirAll(d.getPath(call), 0o700)
	if err == nil {
		err = config.WriteFile(d.getKeyPath(call, request), key.EncodePEM(), 0o600)
	}
	if err != nil {
		return addHint(err, "No request was made. Pass a writable --key-dir.")
	}
	return nil
}

func (d *escrowKeyDirectory) loadKey(call *invocation, request client.EscrowRequest) (*client.EscrowKey, error) {
	return config.LoadFile(d.getKeyPath(call, request), client.ParseEscrowKey)
}

// removeKeys deletes the keys of all expired requests, and of those among requests that are closed. Together with any
// later backup, such a key could still yield the value.
func (d *escrowKeyDirectory) removeKeys(call *invocation, requests ...client.EscrowRequest) {
	var paths []string
	for _, request := range requests {
		if !request.IsOpen() && request.Status != client.EscrowDecided {
			paths = append(paths, d.getKeyPath(call, request))
		}
	}
	entries, _ := os.ReadDir(d.getPath(call)) // Without the directory there is nothing to delete.
	for _, entry := range entries {
		if match := escrowKeyPattern.FindStringSubmatch(entry.Name()); match != nil {
			if expiry, err := strconv.ParseInt(match[1], 10, 64); err == nil && expiry < time.Now().Unix() {
				paths = append(paths, filepath.Join(d.getPath(call), entry.Name()))
			}
		}
	}
	for _, path := range paths {
		if err := os.Remove(path); err != nil && !os.IsNotExist(err) {
			fmt.Fprintf(call.command.ErrOrStderr(), "Warning: the key of a closed request remains: %v\n", err)
		}
	}
}
