// Package buildinfo identifies the running binary.
package buildinfo

import (
	"runtime/debug"
	"sync"
)

// releaseVersion is set by `make release`.
var releaseVersion string

var getRecordedVersion = sync.OnceValue(func() string {
	if build, isRecorded := debug.ReadBuildInfo(); isRecorded {
		return build.Main.Version
	}
	return ""
})

// GetVersion returns the release's version, or for any other build the one that the go command recorded.
func GetVersion() string {
	if releaseVersion != "" {
		return releaseVersion
	}
	return getRecordedVersion()
}
