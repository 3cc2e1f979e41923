package wan

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	tunPath           = "/dev/net/tun"
	deviceName        = "wan0"
	deviceMTU         = 1500
	deviceQueueLength = 10_000
)

// runOnOwnThread calls run on a thread that ends afterwards, so that no other goroutine inherits its namespace.
func runOnOwnThread(run func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			result <- run()
			return
		}
		// The main thread never ends, and determines /proc/self/net.
		defer runtime.UnlockOSThread()
		result <- runOnOwnThread(run)
	}()
	return <-result
}

// EnterNewNamespace moves the calling thread, which must stay locked, into an empty network namespace.
func EnterNewNamespace() error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("%w: unshare: %w", ErrUnavailable, err)
	}
	return nil
}

// CheckAvailable returns ErrUnavailable unless this process can create a node.
func CheckAvailable() error {
	return runOnOwnThread(func() error {
		if err := EnterNewNamespace(); err != nil {
			return err
		}
		var probe node
		defer probe.closeDescriptors()
		return probe.createDevice(0, 1)
	})
}

// node is one network namespace.
type node struct {
	namespace *os.File
	// queues holds a non-blocking descriptor of the TUN device for each forwarder. The kernel assigns each flow to one.
	queues []int
}

// createDevice creates the TUN device in the calling thread's namespace.
func (n *node) createDevice(index, queueCount int) (err error) {
	if n.namespace, err = os.Open("/proc/thread-self/ns/net"); err != nil {
		return err
	}
	for range queueCount {
		queue, err := unix.Open(tunPath, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("%w: open %s: %w", ErrUnavailable, tunPath, err)
		}
		n.queues = append(n.queues, queue)
		request := newRequest(deviceName)
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
		if err := unix.IoctlIfreq(queue, unix.TUNSETIFF, request); err != nil {
			return fmt.Errorf("%w: create a TUN device: %w", ErrUnavailable, err)
		}
	}
	if err := configureDevices(index); err != nil {
		return fmt.Errorf("%w: configure a TUN device: %w", ErrUnavailable, err)
	}
	return nil
}

func newRequest(device string) *unix.Ifreq {
	request, _ := unix.NewIfreq(device) // It fails only for a long name.
	return request
}

func configureDevices(index int) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	address, mask, queueLength := newRequest(deviceName), newRequest(deviceName), newRequest(deviceName)
	deviceFlags, loopbackFlags := newRequest(deviceName), newRequest("lo")
	queueLength.SetUint32(deviceQueueLength)
	deviceFlags.SetUint16(unix.IFF_UP | unix.IFF_NOARP)
	loopbackFlags.SetUint16(unix.IFF_UP)
	return errors.Join(
		address.SetInet4Addr(GetAddress(index).AsSlice()), mask.SetInet4Addr([]byte{255, 255, 0, 0}),
		unix.IoctlIfreq(socket, unix.SIOCSIFADDR, address), unix.IoctlIfreq(socket, unix.SIOCSIFNETMASK, mask),
		unix.IoctlIfreq(socket, unix.SIOCSIFTXQLEN, queueLength), unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, deviceFlags),
		unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, loopbackFlags), unix.Close(socket),
	)
}

// closeDescriptors ignores errors, because no descriptor holds data.
func (n *node) closeDescriptors() {
	for _, queue := range n.queues {
		_ = unix.Close(queue)
	}
	_ = n.namespace.Close()
}
