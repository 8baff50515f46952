package com.example.wallets;

import dev.troupe.names.KeepAlive;
import dev.troupe.process.CallFailedException;
import java.time.Duration;
import org.springframework.http.HttpStatus;
import org.springframework.http.ProblemDetail;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** Any node answers for any wallet. */
@RestController
class WalletController {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final KeepAlive<Wallet.Message> wallets;

  WalletController(KeepAlive<Wallet.Message> wallets) {
    this.wallets = wallets;
  }

  @GetMapping("/wallets/{id}")
  Wallet.Account get(@PathVariable String id) {
    return wallets.get(id).call(Wallet.Get::new, PATIENCE);
  }

  @PutMapping("/wallets/{id}/deposits/{order}")
  String put(@PathVariable String id, @PathVariable long order, @RequestParam int sum) {
    if (order < 1 || sum < 1) {
      throw new IllegalArgumentException("The order and the sum must be positive");
    }
    Deposit deposit = Deposit.newBuilder().setOrder(order).setSum(sum).build();
    Receipt receipt = wallets.get(id).call(reply -> new Wallet.Put(deposit, reply), PATIENCE);
    return receipt.getRepeat() ? "taken already\n" : "taken\n";
  }

  /** The request may have had its effect. Repeating it is safe. */
  @ExceptionHandler
  ProblemDetail unanswered(CallFailedException failure) {
    return ProblemDetail.forStatusAndDetail(HttpStatus.SERVICE_UNAVAILABLE, failure.getMessage());
  }

  @ExceptionHandler
  ProblemDetail refused(IllegalArgumentException mistake) {
    return ProblemDetail.forStatusAndDetail(HttpStatus.BAD_REQUEST, mistake.getMessage());
  }
}
