package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
)

// controlRequest is one line of the proxy's standard input. The first has only Config.
type controlRequest struct {
	Config  *Config
	FaultID int
	// Start starts a fault. Without it, the response holds the outcome of an active one.
	Start     *Fault
	ShouldEnd bool
}

type controlResponse struct {
	// Addresses has one entry per Config.Links.
	Addresses []string
	Outcome   Outcome
	Error     string
}

// Serve runs a proxy that a Process controls, until input ends. It has no control socket, and it
// cannot outlive its parent.
func Serve(ctx context.Context, input io.Reader, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	decoder, encoder := json.NewDecoder(input), json.NewEncoder(output)
	var running *server
	for {
		var request controlRequest
		err := decoder.Decode(&request)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("decode a control request: %w", err)
		}
		var response controlResponse
		switch {
		case (running == nil) != (request.Config != nil):
			err = errors.New("expected Config in the first control request, and in no other")
		case running == nil:
			if running, err = startServer(ctx, *request.Config); err == nil {
				for _, relay := range running.relays {
					response.Addresses = append(response.Addresses, relay.listener.Addr().String())
				}
			}
		case request.Start != nil:
			err = running.startFault(ctx, request.FaultID, *request.Start)
		default:
			response.Outcome, err = running.getOutcome(request.FaultID, request.ShouldEnd)
		}
		if err != nil {
			response.Error = err.Error()
		}
		if err := encoder.Encode(response); err != nil {
			return err
		}
	}
}

// Process is a running `heptad-harness proxy`. It is safe for concurrent use.
type Process struct {
	command   *exec.Cmd
	addresses linkAddresses

	mutex   sync.Mutex
	input   io.WriteCloser
	decoder *json.Decoder
}

// StartProcess runs the current executable with the subcommand proxy.
func StartProcess(settings Config) (*Process, error) {
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	p := &Process{command: exec.Command(binary, "proxy"), addresses: linkAddresses{}}
	p.command.Stderr = os.Stderr
	if p.input, err = p.command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := p.command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	p.decoder = json.NewDecoder(output)
	if err := p.command.Start(); err != nil {
		return nil, fmt.Errorf("start the proxy: %w", err)
	}
	response, err := p.sendRequest(controlRequest{Config: &settings})
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	for index, link := range settings.Links {
		p.addresses[link] = response.Addresses[index]
	}
	return p, nil
}

func (p *Process) sendRequest(request controlRequest) (response controlResponse, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err = json.NewEncoder(p.input).Encode(request); err == nil {
		err = p.decoder.Decode(&response)
	}
	if err != nil {
		return response, fmt.Errorf("control the proxy: %w", err)
	}
	if response.Error != "" {
		return response, fmt.Errorf("proxy: %s", response.Error)
	}
	return response, nil
}

// StartFault returns when the fault applies. id names it in later calls.
func (p *Process) StartFault(id int, fault Fault) error {
	_, err := p.sendRequest(controlRequest{FaultID: id, Start: &fault})
	return err
}

// GetOutcome returns what an active fault has done so far.
func (p *Process) GetOutcome(id int) (Outcome, error) {
	response, err := p.sendRequest(controlRequest{FaultID: id})
	return response.Outcome, err
}

// EndFault restores the fault's links and returns what it did.
func (p *Process) EndFault(id int) (Outcome, error) {
	response, err := p.sendRequest(controlRequest{FaultID: id, ShouldEnd: true})
	return response.Outcome, err
}

// Close ends the process, and returns an error if it had failed.
func (p *Process) Close() error {
	_ = p.input.Close() // Wait reports a process that has already exited.
	if err := p.command.Wait(); err != nil {
		return fmt.Errorf("proxy: %w", err)
	}
	return nil
}
