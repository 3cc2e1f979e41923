// Package floor measures the transport floor of a quorum read: an open-loop client sends a fixed-size
// request over TLS 1.3 to a quorum of echo servers and waits for every reply. There is no lookup,
// authorization or verification.
package floor

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
)

// A request and a reply are frameSize bytes: a request index, then the length of the value that follows the reply.
const (
	frameSize       = 96
	valueSizeOffset = 8
	maxValueBytes   = 1<<16 - 1
)

// ServerSubcommand is the subcommand of the running executable that passes its three arguments to RunServer.
const ServerSubcommand = "floor-server"

var zeroValue [maxValueBytes]byte

// RunServer runs an echo server until ctx is canceled.
func RunServer(ctx context.Context, address, certificatePath, keyPath string) error {
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return err
	}
	listener, err := tls.Listen("tcp", address, &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		socket, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		go serveConnection(socket)
	}
}

func serveConnection(socket net.Conn) {
	defer socket.Close()
	reader, frame := bufio.NewReader(socket), make([]byte, frameSize)
	var output []byte
	for {
		if _, err := io.ReadFull(reader, frame); err != nil {
			return
		}
		output = append(append(output, frame...), zeroValue[:binary.LittleEndian.Uint16(frame[valueSizeOffset:])]...)
		if reader.Buffered() >= frameSize {
			continue // Coalesce replies into one write.
		}
		if _, err := socket.Write(output); err != nil {
			return
		}
		output = output[:0]
	}
}
