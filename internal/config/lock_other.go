//go:build !linux && !darwin

package config

import "os"

func lockFile(*os.File) {}

func isUnlocked(*os.Root, string) bool { return false }
