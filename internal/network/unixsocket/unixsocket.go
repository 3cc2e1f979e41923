// Package unixsocket opens the listeners of the servers that local processes reach through a file.
package unixsocket

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"syscall"

	"github.com/rivenmoor/heptad/internal/config"
)

// Listen creates a socket with mode. It replaces one that a killed process left, and no other file.
func Listen(path string, mode os.FileMode) (*net.UnixListener, error) {
	if path == "" {
		return nil, fmt.Errorf("%w: the socket path is empty", config.ErrInvalid)
	}
	if err := removeStaleSocket(path); err != nil {
		return nil, err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, mode); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

func removeStaleSocket(path string) error {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		connection, err := net.Dial("unix", path)
		if err == nil {
			return connection.Close()
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			return os.Remove(path)
		}
	}
	return nil
}
