//go:build !linux

package eventloop

func newSystemPoller() (poller, error) { return newChannelPoller(), nil }
