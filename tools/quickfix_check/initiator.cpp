// A QuickFIX C++ initiator that sends an IOC order every 2 ms, alternately a buy and a sell that cross the market.
// It prints a line for each order and each report, with the time in microseconds, and one for each session problem.
//
// Usage: initiator SETTINGS_FILE KEY_FILE. It stops sending at the end of its standard input.

#include <quickfix/Application.h>
#include <quickfix/FileLog.h>
#include <quickfix/FileStore.h>
#include <quickfix/Session.h>
#include <quickfix/SocketInitiator.h>

#include <atomic>
#include <chrono>
#include <fstream>
#include <iostream>
#include <limits>
#include <mutex>
#include <thread>

namespace {

namespace Tag = FIX::FIELD;

void printLine(const std::string& text) {
  static std::mutex mutex;
  std::lock_guard<std::mutex> lock(mutex);
  auto time = std::chrono::steady_clock::now().time_since_epoch();
  std::cout << std::chrono::duration_cast<std::chrono::microseconds>(time).count() << ' ' << text << std::endl;
}

class Client : public FIX::NullApplication {
 public:
  explicit Client(const char* keyPath) { std::ifstream(keyPath) >> password; }

  void onLogon(const FIX::SessionID&) override {
    printLine("LOGON");
    hasLoggedOn = true;
  }

  void toAdmin(FIX::Message& message, const FIX::SessionID&) override {
    if (message.getHeader().getField(Tag::MsgType) == FIX::MsgType_Logon) {
      message.setField(Tag::Password, password);
    }
    printProblem(message);
  }

  void fromAdmin(const FIX::Message& message, const FIX::SessionID&) throw(
      FIX::FieldNotFound, FIX::IncorrectDataFormat, FIX::IncorrectTagValue, FIX::RejectLogon) override {
    printProblem(message);
  }

  void fromApp(const FIX::Message& report, const FIX::SessionID&) throw(
      FIX::FieldNotFound, FIX::IncorrectDataFormat, FIX::IncorrectTagValue, FIX::UnsupportedMessageType) override {
    printLine("REPORT " + report.getField(Tag::ClOrdID) + " " + report.getField(Tag::ExecType));
  }

  std::atomic<bool> hasLoggedOn{false};

 private:
  static void printProblem(const FIX::Message& message) {
    if (message.getHeader().getField(Tag::MsgType) == FIX::MsgType_Reject || message.isSetField(Tag::ResetSeqNumFlag) ||
        (message.isSetField(Tag::Text) && message.getField(Tag::Text).find("too low") != std::string::npos)) {
      printLine("PROBLEM " + message.toString());
    }
  }

  std::string password;
};

void sendOrder(long number, const FIX::SessionID& sessionId) {
  FIX::Message order;
  order.getHeader().setField(Tag::MsgType, FIX::MsgType_NewOrderSingle);
  order.setField(Tag::ClOrdID, "ORDER-" + std::to_string(number));
  order.setField(Tag::Symbol, "SYM1");
  order.setField(Tag::Side, number % 2 == 0 ? "1" : "2");
  order.setField(Tag::OrderQty, "1");
  order.setField(Tag::OrdType, "2");
  order.setField(Tag::Price, number % 2 == 0 ? "101" : "99");
  order.setField(Tag::TimeInForce, "3");
  order.setField(FIX::TransactTime());
  printLine("ORDER " + order.getField(Tag::ClOrdID));
  FIX::Session::sendToTarget(order, sessionId);
}

}  // namespace

int main(int argumentCount, char** arguments) {
  if (argumentCount != 3) {
    std::cerr << "usage: initiator SETTINGS_FILE KEY_FILE\n";
    return 2;
  }
  FIX::SessionSettings settings(arguments[1]);
  Client client(arguments[2]);
  FIX::FileStoreFactory stores(settings);
  FIX::FileLogFactory logs(settings);
  FIX::SocketInitiator initiator(client, stores, settings, logs);
  initiator.start();
  std::atomic<bool> isSending{true};
  std::thread sender([&] {
    for (long number = 1; isSending; std::this_thread::sleep_for(std::chrono::milliseconds(2))) {
      if (client.hasLoggedOn) {
        sendOrder(number++, *settings.getSessions().begin());
      }
    }
  });
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  isSending = false;
  sender.join();
  std::this_thread::sleep_for(std::chrono::seconds(5));  // The last reports.
  initiator.stop();
  return 0;
}
