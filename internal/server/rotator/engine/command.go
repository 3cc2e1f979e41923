package engine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"syscall"
	"time"
)

const (
	maxCommandOutputBytes = 64 << 10
	// commandWaitDelay bounds the wait for a descendant that keeps the program's standard output open.
	commandWaitDelay = time.Second
)

// commandEngine runs the user's program, which implements the fence by comparing fencing tokens.
type commandEngine struct{ connection string }

// commandInput is the program's standard input.
type commandInput struct {
	Action       string `json:"action"`
	Key          string `json:"key"`
	Username     string `json:"username"`
	Password     string `json:"password"`
	Connection   string `json:"connection"`
	FencingToken uint64 `json:"fencing_token"`
}

// commandOutput is the program's optional standard output.
type commandOutput struct {
	Password string `json:"password"`
	Error    string `json:"error"`
	// IsRefused distinguishes a wrong password from an outage.
	IsRefused bool `json:"is_refused"`
}

// CheckUser accepts any name, because only the program knows the users.
func (e *commandEngine) CheckUser(context.Context, Request) error { return nil }

func (e *commandEngine) GetAdministrator() string { return "" }

func (e *commandEngine) Close() {}

func (e *commandEngine) OpenFence(_ context.Context, request Request) (Fence, error) {
	return &commandFence{commandEngine: e, request: request}, nil
}

type commandFence struct {
	*commandEngine
	request Request
}

func (f *commandFence) ApplyChange(ctx context.Context) (string, error) {
	output, err := f.runProgram(ctx, "set", f.request)
	return cmp.Or(output.Password, f.request.Password), err
}

func (e *commandEngine) CheckLogin(ctx context.Context, request Request) error {
	_, err := e.runProgram(ctx, "test", request)
	return err
}

// runProgram discards the program's standard error, where a trace would show secrets.
func (e *commandEngine) runProgram(ctx context.Context, action string, request Request) (output commandOutput, err error) {
	input, err := json.Marshal(commandInput{
		Action: action, Key: request.Rotation.Key, Username: request.Username, Password: request.Password,
		Connection: e.connection, FencingToken: request.FencingToken,
	})
	if err != nil {
		return output, err
	}
	var stdout boundedBuffer
	program := request.Rotation.Command[0]
	command := exec.CommandContext(ctx, program, request.Rotation.Command[1:]...)
	command.Stdin, command.Stdout, command.WaitDelay = bytes.NewReader(append(input, '\n')), &stdout, commandWaitDelay
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	err = command.Run()
	isValid := len(bytes.TrimSpace(stdout.content)) == 0 || json.Unmarshal(stdout.content, &output) == nil
	switch {
	case output.IsRefused:
		reason := cmp.Or(output.Error, "is_refused=true")
		return output, fmt.Errorf("%s, action %s: %w: %s", program, action, ErrPasswordRefused, reason)
	case output.Error != "":
		return output, fmt.Errorf("%s, action %s: %s", program, action, output.Error)
	case err != nil:
		return output, fmt.Errorf("%s, action %s: %w", program, action, cmp.Or(ctx.Err(), err))
	case !isValid:
		return output, fmt.Errorf("%s, action %s: standard output is neither empty nor a JSON object of the expected types",
			program, action)
	}
	return output, nil
}

type boundedBuffer struct{ content []byte }

func (b *boundedBuffer) Write(content []byte) (int, error) {
	if len(b.content)+len(content) > maxCommandOutputBytes {
		return 0, fmt.Errorf("standard output exceeds %d bytes", maxCommandOutputBytes)
	}
	b.content = append(b.content, content...)
	return len(content), nil
}
