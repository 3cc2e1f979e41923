//go:build !linux

package runtimeconfig

import "time"

// Only Linux lets a process choose its time slice.
func setTimeSlice(time.Duration) {}
