//go:build !linux

package delivery

import "os"

// startWriteback leaves all the work to the fsync that follows.
func startWriteback(*os.File) {}

// adoptOrphans leaves orphans to process 1.
func adoptOrphans() {}
