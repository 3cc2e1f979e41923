package eventloop

import (
	"errors"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

func TestConnectionsEchoMessagesOfEverySize(t *testing.T) {
	sizes := []int{1, 100, 16380, 16381, 70_000, readBufferBytes, readBufferBytes + 1, 8 << 20, 5}
	runWithEachPoller(t, func(t *testing.T, f *fixture) {
		var clients []*transport.Conn
		for range 3 { // They share the loop's read buffer.
			client, _ := f.connectClient(largeOptions, nil)
			clients = append(clients, client)
		}
		for _, size := range sizes {
			for index, client := range clients {
				require.NoError(t, client.Send(buildMessage(index, size)))
			}
		}
		for index, client := range clients {
			for _, size := range sizes {
				requireMessage(t, client, buildMessage(index, size))
			}
		}
	})
}

// fragmentingConn splits its writes once fragmentBytes is set. It has no descriptor.
type fragmentingConn struct {
	net.Conn
	fragmentBytes  int
	beforeFragment func()
}

func (c *fragmentingConn) Write(data []byte) (int, error) {
	if c.fragmentBytes == 0 {
		return c.Conn.Write(data)
	}
	for fragment := range slices.Chunk(data, c.fragmentBytes) {
		c.beforeFragment()
		if _, err := c.Conn.Write(fragment); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestMessageThatArrivesInFragmentsSurvivesOtherTraffic(t *testing.T) {
	for _, test := range []struct{ fragmentBytes, messageBytes int }{{1, 50}, {7001, 100_000}} {
		runWithEachPoller(t, func(t *testing.T, f *fixture) {
			other, _ := f.connectClient(largeOptions, nil)
			slow := &fragmentingConn{beforeFragment: func() { requireEcho(t, other, buildMessage(2, 50_000)) }}
			f.connectTCP = func() (client, server net.Conn) {
				slow.Conn, server = f.connectLoopback()
				return slow, server
			}
			client, _ := f.connectClient(largeOptions, nil)
			slow.fragmentBytes = test.fragmentBytes
			requireEcho(t, client, buildMessage(1, test.messageBytes))
		})
	}
}

func TestAdoptionKeepsUnreadInputAndQueuedOutput(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, f *fixture) {
		client, server := f.connectTLS(largeOptions, largeOptions)
		require.NoError(t, client.Send(transport.Encoded("authentication"), transport.Encoded("request")))
		requireMessage(t, server, []byte("authentication"))
		require.NoError(t, server.Queue(transport.Encoded("accepted")))
		f.adoptConn(server, nil)
		server.Close()
		require.Error(t, server.Send(transport.Encoded("late")))
		requireMessage(t, client, []byte("accepted"))
		requireMessage(t, client, []byte("request"))
	})
}

func TestSlowReaderGetsEveryAcceptedMessage(t *testing.T) {
	const messageBytes, maxQueuedBytes = 10_000, 100_000
	runWithEachPoller(t, func(t *testing.T, f *fixture) {
		client, receiver := f.connectClient(transport.Options{MaxFrameBytes: 1, MaxQueuedBytes: maxQueuedBytes}, nil)
		other, _ := f.connectClient(largeOptions, nil)
		var sentCount, queuedBytes int
		for err := error(nil); !errors.Is(err, transport.ErrQueueFull); {
			f.runOnLoop(func() {
				if err = receiver.conn.Send(buildMessage(sentCount, messageBytes)); err == nil {
					sentCount++
				}
				queuedBytes = receiver.conn.GetQueuedBytes()
			})
			requireEcho(t, other, buildMessage(0, 4))
		}
		require.Greater(t, queuedBytes, maxQueuedBytes-messageBytes)
		require.LessOrEqual(t, queuedBytes, 2*maxQueuedBytes+messageBytes)
		f.runOnLoop(func() { receiver.conn.CallWhenDrained(0, func() { receiver.conn.Close(nil) }) })
		for index := range sentCount {
			requireMessage(t, client, buildMessage(index, messageBytes))
		}
		_, err := client.ReadFrame()
		require.ErrorIs(t, err, io.EOF)
		require.ErrorIs(t, receiveValue(t, receiver.closeErrs), transport.ErrClosed)
	})
}

func TestMessagesOvertakeBulkMessage(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, f *fixture) {
		client, _ := f.connectClient(largeOptions, func(conn *Conn, message []byte) {
			require.NoError(t, conn.SendBulk(slices.Clone(message)))
			require.NoError(t, conn.Send([]byte("small")))
		})
		require.NoError(t, client.SendBulk(buildMessage(1, 8<<20)))
		requireMessage(t, client, []byte("small"))
		requireMessage(t, client, buildMessage(1, 8<<20))
	})
}

func TestOversizedMessageClosesOnlyItsConnection(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, f *fixture) {
		other, _ := f.connectClient(largeOptions, nil)
		client, receiver := f.connectClient(transport.Options{MaxFrameBytes: 100}, nil)
		requireEcho(t, client, buildMessage(0, 100))
		f.runOnLoop(func() { receiver.conn.SetOptions(transport.Options{MaxFrameBytes: 200}) })
		requireEcho(t, client, buildMessage(0, 200))
		require.NoError(t, client.Send(buildMessage(0, 201)))
		require.ErrorIs(t, receiveValue(t, receiver.closeErrs), transport.ErrInvalidFrame)
		requireEcho(t, other, buildMessage(0, 201))
	})
}

func TestLastMessagesPrecedeTheEndOfTheConnection(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, f *fixture) {
		var messages []string
		client, receiver := f.connectClient(largeOptions, func(_ *Conn, message []byte) {
			messages = append(messages, string(message))
		})
		f.runOnLoop(func() { // The data and the end cause one event.
			require.NoError(t, client.Send(transport.Encoded("first"), transport.Encoded("last")))
			client.Close()
		})
		require.ErrorIs(t, receiveValue(t, receiver.closeErrs), io.EOF)
		require.Equal(t, []string{"first", "last"}, messages)
	})
}

func TestResetClosesConnectionWithBlockedOutput(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, f *fixture) {
		options := largeOptions
		options.WriteTimeout = time.Hour
		client, receiver := f.connectClient(options, nil)
		f.runOnLoop(func() {
			receiver.conn.PauseReads()
			require.NoError(t, receiver.conn.Send(make([]byte, 4<<20)))
			require.NoError(t, receiver.conn.Send(make([]byte, 32<<20)))
		})
		requireMessage(t, client, make([]byte, 4<<20))
		client.Close()
		err := receiveValue(t, receiver.closeErrs)
		require.True(t, errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE), "cause: %v", err)
		f.runOnLoop(func() {
			require.ErrorIs(t, receiver.conn.Send([]byte("late")), err)
			require.Zero(t, receiver.conn.GetQueuedBytes())
		})
	})
}

func TestPauseStopsDeliveryAtOnce(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, f *fixture) {
		messageCount := 0
		client, receiver := f.connectClient(largeOptions, func(conn *Conn, message []byte) {
			messageCount++
			conn.PauseReads()
			require.NoError(t, conn.Send(message))
		})
		require.NoError(t, client.Send(buildMessage(0, 4), buildMessage(1, 4), buildMessage(2, 4)))
		for index := range 3 {
			requireMessage(t, client, buildMessage(index, 4))
			f.runOnLoop(func() {
				require.Equal(t, index+1, messageCount)
				receiver.conn.ResumeReads()
			})
		}
	})
}

func TestFloodingConnectionGetsABoundedShareOfEachTurn(t *testing.T) {
	for _, test := range []struct{ messageBytes, messageCount, maxTurnCount int }{
		{1, 100_000, readBudgetBytes / frameCostBytes}, {10_000, 1000, readBudgetBytes/10_000 + 5},
	} {
		runWithEachPoller(t, func(t *testing.T, f *fixture) {
			var totalCount, turnCount, maxTurnCount int
			isDone := make(chan struct{})
			client, _ := f.connectClient(largeOptions, func(*Conn, []byte) {
				totalCount, turnCount = totalCount+1, turnCount+1
				maxTurnCount = max(maxTurnCount, turnCount)
				if totalCount == test.messageCount {
					close(isDone)
				}
			})
			f.runOnLoop(func() {
				f.endTurn = func(time.Time) (deadline time.Time) {
					turnCount = 0
					return deadline
				}
			})
			message := transport.Message(buildMessage(0, test.messageBytes))
			require.NoError(t, client.Send(slices.Repeat([]transport.Message{message}, test.messageCount)...))
			receiveValue(t, isDone)
			require.LessOrEqual(t, maxTurnCount, test.maxTurnCount)
		})
	}
}

func TestStopClosesConnectionsAndRefusesWork(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, f *fixture) {
		client, receiver := f.connectClient(largeOptions, nil)
		lateClient, lateServer := f.connectTLS(largeOptions, largeOptions)
		f.stop()
		require.ErrorIs(t, receiveValue(t, receiver.closeErrs), ErrStopped)
		require.ErrorIs(t, f.loop.Adopt(lateServer, nil), ErrStopped)
		require.False(t, f.loop.Post(func() {}))
		for _, conn := range []*transport.Conn{client, lateClient} {
			_, err := conn.ReadFrame()
			require.ErrorIs(t, err, io.EOF)
		}
	})
}

func TestPostedFunctionsRunInOrder(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, f *fixture) {
		var counts [4]int
		var posters sync.WaitGroup
		for poster := range counts {
			posters.Go(func() {
				for index := range 2000 {
					f.loop.Post(func() {
						require.Equal(t, index, counts[poster])
						counts[poster]++
					})
					f.runOnLoop(runtime.Gosched) // A lost wakeup would block here.
				}
			})
		}
		posters.Wait()
		require.Equal(t, [4]int{2000, 2000, 2000, 2000}, counts)
	})
}

func TestHandlerDeadlineStartsATurn(t *testing.T) {
	runWithEachPoller(t, func(t *testing.T, f *fixture) {
		deadline, isDue := time.Now().Add(50*time.Millisecond), make(chan struct{}, 1)
		f.runOnLoop(func() {
			f.endTurn = func(now time.Time) time.Time {
				if now.Before(deadline) {
					return deadline
				}
				signalChannel(isDue)
				return time.Time{}
			}
		})
		receiveValue(t, isDue)
		time.Sleep(50 * time.Millisecond)
		require.Less(t, f.loop.GetStatistics().TurnCount, uint64(8), "an idle loop runs no turn")
	})
}
