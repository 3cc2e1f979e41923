//go:build !linux && !darwin

package atomicfile

import "os"

func lockFile(*os.File) {}

func isUnlocked(*os.Root, string) bool { return false }
