//go:build !linux

package cli

import "time"

// removeRuntimeHandlers keeps the runtime's handlers, since only the C library can remove them here.
func removeRuntimeHandlers(time.Duration) (restoreHandlers func()) { return func() {} }
