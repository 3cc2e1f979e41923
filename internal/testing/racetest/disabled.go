//go:build !race

// Package racetest adapts the timeouts of tests to the race detector.
package racetest

// Slowdown multiplies a timeout that only ends a hung test. It is 1 without the detector, where every test also runs.
const Slowdown = 1
