package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/term"

	"github.com/rivenmoor/heptad/client"
)

// isInteractive reports whether standard input is a terminal.
func isInteractive() bool { return term.IsTerminal(int(os.Stdin.Fd())) }

// confirmPurge returns nil if prefix has no key, or if the person at the terminal agrees to purge its keys.
func confirmPurge(session *client.Session, call *invocation, prefix string) error {
	ctx, keyCount := call.command.Context(), 0
	for _, err := range session.List(ctx, prefix, client.ListOptions{IsRecursive: true, IncludesDeleted: true, PageTimeout: call.timeout}) {
		if err != nil {
			return err
		}
		keyCount++
	}
	if keyCount == 0 {
		return nil
	}
	question := fmt.Sprintf("Permanently remove %d keys under %s with all their versions?", keyCount, prefix)
	if askConfirmation(call, question) {
		return nil
	}
	return addHint(errors.New("the purge was not confirmed"), "Nothing was changed. Answer y, or pass --yes.")
}

// askConfirmation reports whether the person at the terminal answers question with yes.
func askConfirmation(call *invocation, question string) bool {
	fmt.Fprintf(call.command.ErrOrStderr(), "%s [y/N] ", question)
	answers := make(chan string, 1)
	go func() { // A read of a terminal cannot be canceled.
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		return slices.Contains([]string{"y", "yes"}, answer)
	case <-call.command.Context().Done():
		return false
	}
}
